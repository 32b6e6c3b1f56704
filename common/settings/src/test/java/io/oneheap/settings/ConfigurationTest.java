package io.oneheap.settings;

import static java.nio.charset.StandardCharsets.UTF_16LE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Topology;
import io.oneheap.settings.Configuration.Flag;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Properties;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConfigurationTest {
  @TempDir Path home;
  private final Properties properties = new Properties();
  private final Map<String, String> environment = new HashMap<>();

  @Test
  void aFileIsReadAsPeopleWriteIt() throws IOException {
    Configuration read =
        load(
            "\uFEFF# Larkspur\r\n\r\n"
                + "  SERVERS = \"a.example:7800, b.example:7800 ,[::1]:7800\"  # three\r\n"
                + "Capacity: 1.5 GiB\u00a0 \r\n"
                + "oneheap.cache-size='256MB'\r\n"
                + "export ONEHEAP_CONNECT_TIMEOUT=2 Minutes\r\n"
                + "timeout\t=\t45 sec\r\n"
                + "allowPlaintext = Yes\r\n"
                + "data.dir = 'my data #1'\r\n"
                + "credentials = ~/keys");

    assertThat(read.servers())
        .map(Address::toString)
        .containsExactly("a.example:7800", "b.example:7800", "[::1]:7800");
    assertThat(read.find(Setting.CAPACITY)).contains(1536L << 20);
    assertThat(read.find(Setting.CACHE_SIZE)).contains(256L << 20);
    assertThat(read.find(Setting.CONNECT_TIMEOUT)).contains(Duration.ofMinutes(2));
    assertThat(read.find(Setting.TIMEOUT)).contains(Duration.ofSeconds(45));
    assertThat(read.find(Setting.ALLOW_PLAINTEXT)).contains(true);
    assertThat(read.find(Setting.DATA_DIR)).contains(home.resolve("my data #1"));
    assertThat(read.credentials()).contains(Path.of(System.getProperty("user.home"), "keys"));
  }

  @Test
  void aDurationThatMeansForeverFitsInNanoseconds() throws IOException {
    assertThat(load("timeout = 999999 days").find(Setting.TIMEOUT).orElseThrow().toNanos())
        .isGreaterThan(Duration.ofDays(99 * 365).toNanos());
  }

  @Test
  void aCommentIsNoValue() {
    assertThatThrownBy(() -> load("data.dir =   # set this on each machine"))
        .isInstanceOf(SettingsException.class)
        .hasMessageContaining("data.dir");
  }

  @Test
  void aMistypedPathIsRefusedUnlessItExists() throws IOException {
    for (String path : new String[] {"$HOME/x", "${HOME}", "“data”", "\"data", "data ; the disk"}) {
      assertThatThrownBy(() -> load("data.dir = " + path))
          .isInstanceOf(SettingsException.class)
          .hasMessageContaining("a variable, a stray quote or a comment");
    }
    Path odd = Files.createDirectory(home.resolve("$HOME"));
    assertThat(load("data.dir = $HOME").find(Setting.DATA_DIR)).contains(odd);
  }

  @Test
  void aFileFromPowerShellIsRead() throws IOException {
    Path file =
        Files.writeString(home.resolve("wide"), "\uFEFFstripe.0.servers = a:1\r\n", UTF_16LE);
    environment.put("ONEHEAP_CONFIG", file.toString());

    assertThat(Configuration.load(properties, environment).servers())
        .containsExactly(new Address("a", 1));
  }

  @Test
  void flagsWinOverPropertiesOverVariablesOverTheFile() throws IOException {
    environment.putAll(
        Map.of("ONEHEAP_INDEX", "1", "ONEHEAP_CAPACITY", "1k", "ONEHEAP_CREDENTIALS", "none"));
    properties.putAll(Map.of("oneheap.index", "2", "oneheap.capacity", "2k"));

    Configuration read =
        load(
            "index=0\ncapacity=9k\ncredentials=keys\ntimeout=9s",
            new Flag("--index", Setting.INDEX, "3"));

    assertThat(read.find(Setting.INDEX)).contains(3);
    assertThat(read.find(Setting.CAPACITY)).contains(2048L);
    assertThat(read.credentials()).isEmpty();
    assertThat(read.find(Setting.TIMEOUT)).contains(Duration.ofSeconds(9));
  }

  @Test
  void stripesComeWholeFromOneSource() throws IOException {
    String file = "stripe.1.servers = c:1, d:1\nstripe.0.servers = a:1, b:1";
    assertThat(load(file).find(Setting.SERVERS)).contains(Topology.parse("a:1,b:1/c:1,d:1"));
    assertThat(load(file).servers()).isEqualTo(Address.parseAll("a:1,b:1,c:1,d:1"));

    environment.put("ONEHEAP_SERVERS", "e:1");
    assertThat(load(file).find(Setting.SERVERS)).contains(Topology.parse("e:1"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          sevrers = a:1            | line 2, sevrers: There is no such setting. Did you mean servers?
          cache = 1g               | Did you mean cache.size?
          colour = blue            | The settings are config, servers,
          servers a                | line 2: Write each setting as name = value
          [stripe]                 | line 2: Write each setting as name = value
          servers = a              | "a" is not an address
          servers =                | It has no value
          capacity = lots          | "lots" is not a size
          capacity = 30            | "30" is not a size with a unit
          timeout = 30             | "30" is not a duration
          allow.plaintext = maybe  | neither true nor false
          node.namespace = a::b    | is no namespace
          INDEX = 1                | also set in
          stripe.1.servers = a:1   | Number the stripes from 0
          stripe.64.servers = a:1  | from 0 to at most 63
          config = other.conf      | One file cannot name another
          """)
  void aMistakeInTheFileIsNamed(String line, String message) {
    assertThatThrownBy(() -> load("index = 0\n" + line))
        .isInstanceOf(SettingsException.class)
        .hasMessageContainingAll("oneheap.conf, line 2", message);
  }

  @Test
  void aMisspeltPropertyOrVariableIsRefused() {
    environment.put("ONEHEAP_SERVER", "a:1");
    assertThatThrownBy(() -> load("")).hasMessageContaining("Did you mean ONEHEAP_SERVERS?");

    properties.put("oneheap.cache.sise", "1g");
    assertThatThrownBy(() -> load("")).hasMessageContaining("Did you mean -Doneheap.cache.size?");
  }

  @Test
  void whatSpringAndKubernetesSetIsLeftAlone() throws IOException {
    environment.putAll(
        Map.of(
            "ONEHEAP_PORT", "tcp://127.0.0.1:7800",
            "ONEHEAP_PORT_7800_TCP_ADDR", "127.0.0.1",
            "ONEHEAP_SERVICE_HOST", "127.0.0.1",
            "ONEHEAP_HOME", "/opt/oneheap"));
    properties.putAll(
        Map.of(
            "oneheap.session.namespace", "shop",
            "oneheap.enabled", "true",
            "oneheap.service.host", "127.0.0.1"));

    assertThat(load("").servers()).containsExactly(new Address("127.0.0.1", 7800));
  }

  @Test
  void aFileThatIsMissingOrOfAnotherKindIsRefusedUnquoted() {
    assertThatThrownBy(() -> load("-----BEGIN PRIVATE KEY-----\nsecret"))
        .hasMessageContaining("line 1")
        .hasMessageNotContainingAny("PRIVATE", "secret");
    assertThatThrownBy(() -> load("#".repeat(1 << 20))).hasMessageContaining("over 64 KB");

    properties.put("oneheap.config", home.resolve("absent").toString());
    assertThatThrownBy(() -> load("")).hasMessageContainingAll("absent does not exist", "init");
    properties.put("oneheap.config", home.toString());
    assertThatThrownBy(() -> load("")).hasMessageContaining("Is a directory");
  }

  private Configuration load(String text, Flag... flags) throws IOException {
    Path file = Files.writeString(home.resolve("oneheap.conf"), text);
    environment.put("ONEHEAP_CONFIG", file.toString());
    return Configuration.load(properties, environment, flags);
  }
}
