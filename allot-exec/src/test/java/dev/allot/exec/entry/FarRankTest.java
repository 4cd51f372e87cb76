package dev.allot.exec.entry;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.ExecRequest;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FarRankTest {
  @Test
  void aRankGetsThisMachinesFolderAndTheDevicesInTheSamePlaces() {
    var sent =
        new FarRank(
            List.of("cat", "/first/scratch/\u00e9", ""),
            Map.of(
                "TMPDIR",
                "/first/scratch",
                "CUDA_VISIBLE_DEVICES",
                "5",
                "ALLOT_DEVICES_GPU",
                "4,5",
                "ALLOT_SLURM_SRUN",
                "/first/srun",
                "EMPTY",
                ""),
            true,
            "/first",
            "4,5");
    FarRank arrived = FarRank.decode(sent.encode());
    ExecRequest here =
        arrived.in(
            "/other",
            Map.of("CUDA_VISIBLE_DEVICES", "0,7", "ALLOT_DEVICES_GPU", "0,7", "PATH", "/bin"));

    assertThat(arrived).isEqualTo(sent);
    assertThat(here.command()).containsExactly("cat", "/other/scratch/\u00e9", "");
    assertThat(here.env())
        .isEqualTo(
            Map.of(
                "TMPDIR",
                "/other/scratch",
                "CUDA_VISIBLE_DEVICES",
                "7",
                "ALLOT_DEVICES_GPU",
                "0,7",
                "EMPTY",
                ""));
  }
}
