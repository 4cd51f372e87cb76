package dev.allot.peer;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.allot.codec.Codec;
import dev.allot.env.PeerId;
import dev.allot.view.Amendment;
import dev.allot.view.ShardAmendment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A record of a sealed family is sent and stored under a tag, which is its simple name unless
 * {@code @JsonTypeName} gives another. So renaming one would change the format unnoticed.
 */
class TagsTest {
  private static final Path PINNED = Path.of("src/test/resources/tags.txt");

  private final ObjectMapper jackson = new ObjectMapper();

  @Test
  void areThoseThatArePinned() throws IOException {
    List<String> tags = new ArrayList<>();
    for (JavaClass family :
        new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("dev.allot")) {
      if (family.isAnnotatedWith(JsonTypeInfo.class)) {
        for (JavaClass member : family.getAllSubclasses()) {
          if (member.isRecord()) {
            tags.add(family.getSimpleName() + " " + tagOf(member.reflect()));
          }
        }
      }
    }

    assertThat(tags)
        .as("Add a new tag to %s. A renamed record keeps its tag by @JsonTypeName.", PINNED)
        .doesNotHaveDuplicates()
        .containsExactlyInAnyOrderElementsOf(Files.readAllLines(PINNED));
  }

  @Test
  void leadBackToARecordThatWasRenamed() {
    byte[] stored = Codec.PLAIN.encode(List.of("Bench", List.of(1, 2, new PeerId(3), true)));

    assertThat(Codec.PLAIN.decode(stored, Amendment.class))
        .isEqualTo(new ShardAmendment.Sideline(1, 2, new PeerId(3), true));
  }

  private String tagOf(Class<?> record) throws JsonMappingException {
    return jackson
        .getSerializerProviderInstance()
        .findTypeSerializer(jackson.constructType(record))
        .getTypeIdResolver()
        .idFromValueAndType(null, record);
  }
}
