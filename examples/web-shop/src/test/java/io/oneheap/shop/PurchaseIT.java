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
import org.openqa.selenium.WindowType;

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
        Browser other = new Browser();
        LocalCluster servers = LocalCluster.start(directory, ClusterSpec.defaults().withJvm(JVM))) {
      int port = Ports.free(3);
      launch(servers, port, "10m");
      launch(servers, port + 1, "10m");
      launch(servers, port + 2, "1s");

      fillACart(browser, port);
      nodes.get(0).destroyForcibly().waitFor();
      servers.active().kill();
      buy(browser, port + 1);

      open(other, port + 2, "/");
      open(browser, port + 1, "/");
      List.of("seat-9C", "seat-9D").forEach(browser::follow);
      assertThat(browser.text("total"))
          .as("at the fare that the dead node cached")
          .isEqualTo("€68");
      other.awaitElement("#seat-9D.taken:disabled");
      browser.screenshot("seats");

      letAHoldRunOut(other);
      readTheRevenue(browser);
      buyACartThatHasChanged(browser, port + 1);

      browser.follow("logout");
      assertThat(browser.element("seat-3A").getDomAttribute("class")).isEqualTo("taken");
      assertThat(browser.element("seat-9C").getDomAttribute("class")).isEqualTo("free");
      other.awaitElement("#seat-9C.free:enabled");
      other.follow("revenue");
      assertThat(other.driver.getTitle()).startsWith("Log in");
      assertThat(logs()).doesNotContain("ERROR", "\tat ");
    }
  }

  private void fillACart(Browser browser, int port) throws IOException {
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
  }

  private void buy(Browser browser, int port) throws IOException {
    open(browser, port, "/checkout");
    assertThat(browser.text("node")).endsWith(" " + port);
    assertThat(browser.text("cart")).contains("3A", "3B", "12C", "€120").doesNotContain("7D");
    browser.element("passenger").sendKeys(MARKUP);
    browser.screenshot("checkout");
    browser.follow("buy");
    assertThat(browser.text("notice")).isEqualTo("Have a good trip, " + MARKUP + ".");
    assertThat(browser.driver.findElements(By.cssSelector("#tickets li")))
        .hasSize(3)
        .allSatisfy(ticket -> assertThat(ticket.getText()).contains(MARKUP));
    browser.screenshot("tickets");

    open(browser, port, "/checkout"); // As a second click on the button would find it.
    browser.element("passenger").sendKeys("Ada");
    browser.driver.executeScript("document.getElementById('buy').disabled = false");
    browser.follow("buy");
    assertThat(browser.text("notice")).contains("nothing was bought");
  }

  private static void letAHoldRunOut(Browser browser) throws IOException {
    browser.follow("seat-5A");
    browser.awaitElement("#cart .expired");
    assertThat(browser.text("cart")).contains("5A", "The hold ran out", "€0");
    browser.awaitElement("#seat-5A.free");
    browser.screenshot("expired");
  }

  private static void readTheRevenue(Browser browser) throws IOException {
    browser.follow("revenue");
    assertThat(browser.text("sold")).isEqualTo("€120");
    assertThat(browser.text("in-carts")).isEqualTo("€68");
    assertThat(browser.text("visitors")).isEqualTo("2");
    assertThat(browser.text("sales")).containsSubsequence("2 of 48", "€68", "1 of 48", "€52");
    browser.screenshot("revenue");
  }

  private void buyACartThatHasChanged(Browser browser, int port) throws IOException {
    open(browser, port, "/checkout");
    String firstTab = browser.driver.getWindowHandle();
    browser.driver.switchTo().newWindow(WindowType.TAB);
    open(browser, port, "/");
    browser.follow("seat-9D");
    browser.driver.switchTo().window(firstTab);
    browser.element("passenger").sendKeys("Ada");
    browser.follow("buy");
    assertThat(browser.text("notice")).contains("nothing was bought");
    assertThat(browser.text("total")).isEqualTo("€34");
  }

  private void launch(LocalCluster servers, int port, String holdTime) throws IOException {
    List<String> command = new ArrayList<>(List.of(JVM.java().toString()));
    command.addAll(JVM.options());
    command.add("-javaagent:" + NodeSpec.agentJar() + "=packages=com.larkspur.shop");
    command.addAll(List.of("-jar", "target/shop-boot.jar", "--server.port=" + port));
    command.add("--oneheap.servers=" + servers.addresses());
    command.add("--shop.hold-time=" + holdTime);
    command.add("--oneheap.caching.caches.fares.life=10m");
    nodes.add(
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(log(nodes.size()).toFile())
            .start());
  }

  private void open(Browser browser, int port, String path) throws IOException {
    Await.within(Duration.ofMinutes(2), () -> isListening(port));
    assertThat(isListening(port)).as(logs()).isTrue();
    browser.driver.get("http://" + Ports.HOST + ":" + port + path);
  }

  private String logs() throws IOException {
    StringBuilder all = new StringBuilder();
    for (int node = 0; node < nodes.size(); node++) {
      all.append(Files.readString(log(node)));
    }
    return all.toString();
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
