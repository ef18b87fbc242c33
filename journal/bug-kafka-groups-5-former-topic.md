# A group needed rights on a deleted topic

**Found by** the independent test of Kafka groups and topics.

**Symptom.** A group had once committed in a topic that was then deleted. A member without rights on that name got `GROUP_AUTHORIZATION_FAILED` forever.

**Cause.** A group's list of topics with offsets only grew.

**Fix.** Before it refuses a client, the coordinator synchronizes its catalog and drops the topics that no longer exist. A deletion of the offsets
of all partitions also drops the topic. A topic that is created again before the group's next refusal still counts. The same review found that
JoinGroup did not check `read`, which it now does.

**Tests.** `TestGroupNeedsNoRightOnADeletedTopic`, `TestGroupNeedsNoRightOnATopicWhoseOffsetsWereDeleted`, `TestStaleCatalogWaivesNoRight` and
`TestMemberNeedsTheReadRight`.
