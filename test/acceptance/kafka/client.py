"""Produces its arguments to TOPIC, prints as many records as a member of the group "ledger", and commits."""

import os
import sys

from confluent_kafka import Consumer, KafkaException, Producer

from connection import settings

topic = os.environ["TOPIC"]
values = sys.argv[1:]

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
