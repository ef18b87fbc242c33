"""The settings of librdkafka for BROKERS, with SASL_SSL."""

import os

settings = {
    "bootstrap.servers": os.environ["BROKERS"],
    "security.protocol": "SASL_SSL",
    "ssl.ca.location": os.environ["WEIR_CA_CERT"],
    "sasl.mechanism": "PLAIN",
    "sasl.username": "token",
    "sasl.password": os.environ["WEIR_TOKEN"],
}
