package io.oneheap.shop;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.cluster.Await;
import io.oneheap.cluster.ClusterSpec;
import io.oneheap.cluster.Jvm;
import io.oneheap.cluster.LocalCluster;
import io.oneheap.cluster.NodeSpec;
import io.oneheap.cluster.Ports;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.Dimension;

/** The packaged shop in a real browser. Screenshots and logs stay under {@code target}. */
class PurchaseIT {
  private static final Jvm JVM =
      Jvm.current()
          .withJavaHome(Path.of(System.getProperty("child.java.home")))
          .plusOptions("-Xmx512m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1");
  private static final String MARKUP = "<b>Ada</b> <script>x()</script>";

  private final List<Process> nodes = new ArrayList<>();

  @AfterEach
  void killNodes() {
    nodes.forEach(Process::destroyForcibly);
  }

  @Test
  @Timeout(300)
  void aPurchaseOutlastsItsNodeAndTheActive(@TempDir Path directory) throws Exception {
    try (Browser browser = new Browser();
        LocalCluster servers = LocalCluster.start(directory, ClusterSpec.defaults().withJvm(JVM))) {
      int port = Ports.free(2);
      launch(servers, port);
      launch(servers, port + 1);

      open(browser, port, "/");
      List.of("seat-3A", "seat-3B", "seat-7D", "seat-7D").forEach(browser::follow);
      assertThat(browser.text("total")).isEqualTo("€68");
      browser.follow("checkout");
      browser.screenshot("login");
      browser.element("username").sendKeys("ada");
      browser.element("password").sendKeys("larkspur");
      browser.follow("login");
      assertThat(browser.driver.getTitle()).startsWith("Check out");
      open(browser, port, "/?train=1");
      browser.follow("seat-12C");

      nodes.get(0).destroyForcibly().waitFor();
      servers.active().kill();

      open(browser, port + 1, "/checkout");
      assertThat(browser.text("node")).endsWith(" " + (port + 1));
      assertThat(browser.text("cart")).contains("3A", "3B", "12C", "€120").doesNotContain("7D");
      browser.element("passenger").sendKeys(MARKUP);
      browser.screenshot("checkout");
      browser.follow("buy");
      assertThat(browser.text("notice")).isEqualTo("Have a good trip, " + MARKUP + ".");
      assertThat(browser.driver.findElements(By.cssSelector("#tickets li")))
          .hasSize(3)
          .allSatisfy(ticket -> assertThat(ticket.getText()).contains(MARKUP));
      browser.screenshot("tickets");

      open(browser, port + 1, "/");
      List.of("seat-9C", "seat-9D").forEach(browser::follow);
      browser.screenshot("seats");
      browser.driver.manage().window().setSize(new Dimension(500, 1400));
      browser.screenshot("seats-narrow");
      browser.follow("logout");
      assertThat(browser.element("seat-3A").getDomAttribute("class")).isEqualTo("taken");
      assertThat(browser.element("seat-9C").getDomAttribute("class")).isEqualTo("free");
    }
  }

  private void launch(LocalCluster servers, int port) throws IOException {
    List<String> command = new ArrayList<>(List.of(JVM.java().toString()));
    command.addAll(JVM.options());
    command.add("-javaagent:" + NodeSpec.agentJar() + "=packages=com.larkspur.shop");
    command.addAll(List.of("-jar", "target/shop-boot.jar", "--server.port=" + port));
    command.add("--oneheap.servers=" + servers.addresses());
    nodes.add(
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(log(nodes.size()).toFile())
            .start());
  }

  private void open(Browser browser, int port, String path) throws IOException {
    Await.within(Duration.ofMinutes(2), () -> isListening(port));
    assertThat(isListening(port)).as(Files.readString(log(0)) + Files.readString(log(1))).isTrue();
    browser.driver.get("http://" + Ports.HOST + ":" + port + path);
  }

  private static Path log(int node) {
    return Path.of("target", "node-" + node + ".log");
  }

  private static boolean isListening(int port) {
    try (Socket socket = new Socket(Ports.HOST, port)) {
      return socket.isConnected();
    } catch (IOException e) {
      return false;
    }
  }
}
