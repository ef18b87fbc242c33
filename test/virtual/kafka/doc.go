// Package kafka tests the Kafka listener on whole clusters in virtual time, with franz-go and with single requests.
package kafka
