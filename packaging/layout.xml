<?xml version="1.0" encoding="UTF-8"?>
<!-- An installed allot, less the Java runtime. -->
<assembly xmlns="http://maven.apache.org/ASSEMBLY/2.2.0">
  <id>layout</id>
  <formats>
    <format>dir</format>
  </formats>
  <includeBaseDirectory>false</includeBaseDirectory>
  <fileSets>
    <fileSet>
      <directory>../packaging/bin</directory>
      <outputDirectory>bin</outputDirectory>
      <fileMode>0755</fileMode>
    </fileSet>
    <fileSet>
      <directory>../conf</directory>
      <outputDirectory>conf</outputDirectory>
    </fileSet>
  </fileSets>
  <dependencySets>
    <dependencySet>
      <outputDirectory>lib</outputDirectory>
      <useProjectArtifact>false</useProjectArtifact>
    </dependencySet>
    <!-- Unpacked once, so that peers share these libraries and write no copy at each start. -->
    <dependencySet>
      <outputDirectory>native</outputDirectory>
      <includes>
        <include>org.rocksdb:rocksdbjni</include>
        <include>io.netty:netty-transport-native-epoll</include>
        <include>io.netty:netty-tcnative-boringssl-static</include>
      </includes>
      <unpack>true</unpack>
      <unpackOptions>
        <includes>
          <include>librocksdbjni-linux64.so</include>
          <include>librocksdbjni-linux-aarch64.so</include>
          <include>META-INF/native/*.so</include>
        </includes>
      </unpackOptions>
    </dependencySet>
  </dependencySets>
  <!-- Its manifest lists the other jars, so the class path is short and keeps its order. -->
  <files>
    <file>
      <source>${project.build.directory}/${project.build.finalName}.jar</source>
      <outputDirectory>lib</outputDirectory>
      <destName>allot.jar</destName>
    </file>
  </files>
</assembly>
