<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.allot</groupId>
    <artifactId>allot</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>allot-sim</artifactId>
  <description>The protocol under a simulated clock, network and disk.</description>

  <dependencies>
    <dependency>
      <groupId>dev.allot</groupId>
      <artifactId>allot-core</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.allot</groupId>
      <artifactId>allot-workload</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>

  <properties>
    <!-- Simulations make garbage quickly, and no pause can disturb them. -->
    <argLine>-XX:+UseParallelGC -XX:+UseCompactObjectHeaders</argLine>
  </properties>
</project>
