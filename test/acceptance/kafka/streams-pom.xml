<?xml version="1.0" encoding="UTF-8"?>
<!-- The jars of StreamsWindows.java. -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>com.github.saltmarsh.weir</groupId>
  <artifactId>streams-test</artifactId>
  <version>0</version>
  <packaging>pom</packaging>
  <dependencies>
    <dependency>
      <groupId>org.apache.kafka</groupId>
      <artifactId>kafka-streams</artifactId>
      <version>4.1.0</version>
    </dependency>
  </dependencies>
</project>
