<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.allot</groupId>
    <artifactId>allot</artifactId>
    <version>0.9.0</version>
  </parent>
  <artifactId>allot-slurm</artifactId>
  <description>Slurm's commands, translated into calls to a pool.</description>

  <dependencies>
    <dependency>
      <groupId>dev.allot</groupId>
      <artifactId>allot-client</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>

  <build>
    <resources>
      <resource>
        <directory>src/main/resources</directory>
      </resource>
      <!-- The launcher needs the same code as a job's script. -->
      <resource>
        <directory>../packaging/lib</directory>
        <includes>
          <include>undo-bash-env.sh</include>
        </includes>
        <targetPath>dev/allot/slurm/submit</targetPath>
      </resource>
    </resources>
  </build>
</project>
