"""Prints the error with which librdkafka reports each feature that weir lacks."""

from confluent_kafka import Consumer, KafkaException, Producer
from confluent_kafka.admin import AdminClient, NewTopic

from connection import settings

TIMEOUT_SECONDS = 60

try:
    Producer({**settings, "transactional.id": "ledger"}).init_transactions(TIMEOUT_SECONDS)
except KafkaException as exception:
    print(f"transactions: fatal={exception.args[0].fatal()}", exception.args[0].str())

consumer = Consumer({**settings, "group.id": "ledger", "group.protocol": "consumer"})
consumer.subscribe(["payments"])
error = consumer.poll(TIMEOUT_SECONDS).error()
print("group protocol:", error.name(), error.str())

admin = AdminClient(settings)
topic = NewTopic("payments.changelog", config={"cleanup.policy": "compact"})
print("compaction:", admin.create_topics([topic])[topic.topic].exception())
