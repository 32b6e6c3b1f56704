package io.oneheap.cli;

import io.oneheap.cluster.CredentialFiles;
import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Topology;
import io.oneheap.server.ClusterOptions;
import io.oneheap.settings.Setting;
import io.oneheap.settings.SettingsException;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "rotate",
    sortOptions = false,
    description = {
      "Replaces credentials while the cluster runs. Run it where authority.pem is.",
      "After each step, copy the files to every machine. Nothing needs a restart."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the step
final class RotateCommand extends Subcommand {
  @Parameters(
      paramLabel = "STEP",
      description = {
        "certificates: gives each role a new key and certificate.",
        "To replace the authority, which also revokes all that it signed: add-authority, then"
            + " certificates, then drop-authority."
      })
  String step;

  @Mixin final ClusterOptions cluster = new ClusterOptions();
  @Mixin final LifeOption life = new LifeOption();

  @Override
  boolean run() {
    require(
        List.of("certificates", "add-authority", "drop-authority").contains(step),
        "The step is certificates, add-authority or drop-authority");
    Path directory =
        cluster
            .settings()
            .credentials()
            .orElseThrow(
                () -> new SettingsException("Give --config with a file that names credentials."));
    CredentialFiles files = new CredentialFiles(directory);
    List<Address> servers =
        cluster.settings().find(Setting.SERVERS).map(Topology::all).orElse(List.of());
    if (!files.requireNotBehind(servers)) {
      print("No server said whom it trusts. Make sure that these files are not an old copy.");
    }
    switch (step) {
      case "certificates" -> {
        files.renew(cluster.settings().require(Setting.SERVERS, "--servers").all(), life.get(this));
        print("Each role has a new key and certificate.");
      }
      case "add-authority" -> {
        files.addAuthority();
        print("Each role trusts a new authority too. The next step is `rotate certificates`.");
      }
      default ->
          print(
              files.dropOldAuthority()
                  ? "Each role trusts only the newest authority."
                  : "There was no older authority, so nothing was revoked. Begin with `rotate add-authority`.");
    }
    print("First copy the changed files in " + directory + " to every machine that has them.");
    return true;
  }
}
