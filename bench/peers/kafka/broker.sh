#!/usr/bin/env bash
# Runs one Apache Kafka broker in KRaft mode in the foreground, and formats its data directory if that is new.
set -euo pipefail

usage='usage: broker.sh --libs DIR --data-dir DIR --id N --controllers ID@HOST:PORT,... [OPTION]... [PROPERTY=VALUE]...
  --libs DIR           the jars that pom.xml lists
  --controllers LIST   a broker whose ID is in LIST is also a controller, on that port
  --host HOST          the advertised host (127.0.0.1); any other value listens on all interfaces
  --port N             the port for clients (9092)
  --peer-port N        the port for replication (9093)
  --rack NAME          the zone
  --certs-dir DIR      one node of "weir certs create": TLS for clients, and mutual TLS between brokers
  --flush              fsync every write before acknowledging it
  --heap SIZE          the Java heap (3g)
  PROPERTY=VALUE       overrides a broker property'

libs='' data_directory='' id='' controllers='' rack='' certificate_directory=''
host=127.0.0.1 port=9092 peer_port=9093 heap=3g
overrides=()
while (($#)); do
  case $1 in
    --libs) libs=$2 && shift ;;
    --data-dir) data_directory=$2 && shift ;;
    --id) id=$2 && shift ;;
    --controllers) controllers=$2 && shift ;;
    --host) host=$2 && shift ;;
    --port) port=$2 && shift ;;
    --peer-port) peer_port=$2 && shift ;;
    --rack) rack=$2 && shift ;;
    --certs-dir) certificate_directory=$2 && shift ;;
    --heap) heap=$2 && shift ;;
    # A request thread blocks in each fsync, so more of them are needed.
    --flush) overrides=(log.flush.interval.messages=1 num.io.threads=16 "${overrides[@]}") ;;
    [a-z]*=*) overrides+=("$1") ;;
    *) printf 'unknown argument %q\n%s\n' "$1" "$usage" >&2 && exit 2 ;;
  esac
  shift
done
if [[ -z $libs || -z $data_directory || -z $id || -z $controllers ]]; then
  echo "$usage" >&2
  exit 2
fi

bind_host=''
[[ $host == 127.0.0.1 ]] && bind_host=$host
roles=broker
listeners=CLIENT://$bind_host:$port,PEER://$bind_host:$peer_port
advertised_listeners=CLIENT://$host:$port,PEER://$host:$peer_port
if [[ ,$controllers =~ ,$id@[^:]*:([0-9]+) ]]; then
  roles+=,controller
  listeners+=,CONTROLLER://$bind_host:${BASH_REMATCH[1]}
  advertised_listeners+=,CONTROLLER://$host:${BASH_REMATCH[1]}
fi
protocol=PLAINTEXT
[[ -n $certificate_directory ]] && protocol=SSL
thread_count=$(($(nproc) < 8 ? $(nproc) : 8))

mkdir -p "$data_directory"
properties=$data_directory/server.properties
cat >"$properties" <<END
node.id=$id
process.roles=$roles
${rack:+broker.rack=$rack}
log.dirs=$data_directory/logs
controller.quorum.voters=$controllers
controller.listener.names=CONTROLLER
inter.broker.listener.name=PEER
listeners=$listeners
advertised.listeners=$advertised_listeners
listener.security.protocol.map=CLIENT:$protocol,PEER:$protocol,CONTROLLER:$protocol
auto.create.topics.enable=false
default.replication.factor=3
min.insync.replicas=2
num.network.threads=$thread_count
num.io.threads=$thread_count
socket.send.buffer.bytes=-1
socket.receive.buffer.bytes=-1
replica.socket.receive.buffer.bytes=-1
socket.listen.backlog.size=1024
END
if [[ $protocol == SSL ]]; then
  (umask 077 && cat "$certificate_directory"/tls.{key,crt} >"$data_directory/keystore.pem")
  cat >>"$properties" <<END
ssl.keystore.type=PEM
ssl.keystore.location=$data_directory/keystore.pem
ssl.truststore.type=PEM
ssl.truststore.location=$certificate_directory/ca.crt
ssl.enabled.protocols=TLSv1.3
ssl.cipher.suites=TLS_AES_128_GCM_SHA256
listener.name.peer.ssl.client.auth=required
listener.name.controller.ssl.client.auth=required
END
fi
printf '%s\n' "${overrides[@]}" >>"$properties"

java=(java -cp "$libs/*" -Dorg.slf4j.simpleLogger.defaultLogLevel=warn -Dorg.slf4j.simpleLogger.showDateTime=true)
if [[ ! -e $data_directory/logs/meta.properties ]]; then
  "${java[@]}" kafka.tools.StorageTool format --cluster-id d2Vpci1iZW5jaC1wZWVycw --config "$properties"
fi
# The collector's options are those of Kafka's own kafka-run-class.sh. Huge pages match what weir uses.
exec "${java[@]}" "-Xms$heap" "-Xmx$heap" -XX:+UseG1GC -XX:MaxGCPauseMillis=20 -XX:InitiatingHeapOccupancyPercent=35 \
  -XX:+ExplicitGCInvokesConcurrent -XX:MaxInlineLevel=15 -XX:+UseTransparentHugePages -XX:+AlwaysPreTouch \
  kafka.Kafka "$properties"
