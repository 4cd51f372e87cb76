<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.allot</groupId>
    <artifactId>allot</artifactId>
    <version>0.9.0</version>
  </parent>
  <artifactId>allot-sim</artifactId>
  <description>The protocol under a simulated clock, network and disk.</description>

  <dependencies>
    <dependency>
      <groupId>dev.allot</groupId>
      <artifactId>allot-peer</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.allot</groupId>
      <artifactId>allot-testkit</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.allot</groupId>
      <artifactId>allot-workload</artifactId>
      <version>${project.version}</version>
    </dependency>
    <!-- A planted bug recompiles its file, which may bear the annotations. -->
    <dependency>
      <groupId>org.immutables</groupId>
      <artifactId>value</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <properties>
    <argLine>${simulation.flags}</argLine>
  </properties>

  <profiles>
    <!-- A build that compiles no tests has no such jar. -->
    <profile>
      <id>tests</id>
      <activation>
        <property>
          <name>!maven.test.skip</name>
        </property>
      </activation>
      <dependencies>
        <dependency>
          <groupId>dev.allot</groupId>
          <artifactId>allot-membership</artifactId>
          <version>${project.version}</version>
          <type>test-jar</type>
          <scope>test</scope>
        </dependency>
      </dependencies>
    </profile>
  </profiles>
</project>
