# Settings of this weir node. docs/settings.md lists them all. Restart the node after a change.
data-dir: /var/lib/weir

# As shipped, the node listens on loopback only. For a cluster over several hosts, set these:
# name: n1
# zone: a
# advertise-host: 10.0.0.1
# address: 0.0.0.0:7400
# peer-address: 0.0.0.0:7401
# http-address: 0.0.0.0:7402
# join: [10.0.0.1:7400, 10.0.0.2:7400, 10.0.0.3:7400]
# certs-dir: /etc/weir/certs

# For a backup, set these on every node; see docs/backup.md. The service reads its AWS variables from /etc/weir/weir.env.
# object-store: s3://BUCKET/PREFIX
# object-store-endpoint: https://s3.example.com
# object-store-key-file: /etc/weir/backup.key
