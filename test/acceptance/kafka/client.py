"""Produces its arguments to TOPIC, prints as many records as a member of the group "ledger", and commits."""

import os
import sys

from confluent_kafka import Consumer, KafkaException, Producer

topic = os.environ["TOPIC"]
values = sys.argv[1:]
settings = {
    "bootstrap.servers": os.environ["BROKERS"],
    "security.protocol": "SASL_SSL",
    "ssl.ca.location": os.environ["WEIR_CA_CERT"],
    "sasl.mechanism": "PLAIN",
    "sasl.username": "token",
    "sasl.password": os.environ["WEIR_TOKEN"],
}

producer = Producer({**settings, "enable.idempotence": True, "compression.type": os.environ.get("CODEC", "none")})
for value in values:
    producer.produce(topic, key=value, value=value)
producer.flush()

consumer = Consumer({
    **settings,
    "group.id": "ledger",
    "auto.offset.reset": "earliest",
    "enable.auto.commit": False,
    "partition.assignment.strategy": "cooperative-sticky",
})
consumer.subscribe([topic])
for _ in values:
    message = consumer.poll()
    if message.error():
        raise KafkaException(message.error())
    print(message.value().decode())
consumer.commit(asynchronous=False)
consumer.close()
