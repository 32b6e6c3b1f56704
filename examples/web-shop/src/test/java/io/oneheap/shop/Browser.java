package io.oneheap.shop;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.cluster.Await;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Stream;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** A headless Chromium. Naming both programs keeps Selenium from downloading its own. */
final class Browser implements AutoCloseable {
  final ChromeDriver driver;

  Browser() {
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(program("chromium"))
            .addArguments(
                "--headless",
                "--window-size=1200,800",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--disable-features=PasswordLeakDetection,AutofillServerCommunication",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox"); // Chromium does not start as root without it.
    }
    ChromeDriverService service =
        new ChromeDriverService.Builder().usingDriverExecutable(program("chromedriver")).build();
    driver = new ChromeDriver(service, options);
  }

  private static File program(String name) {
    String given = System.getProperty(name);
    Stream<File> candidates =
        given != null
            ? Stream.of(new File(given))
            : Stream.of(System.getenv("PATH").split(File.pathSeparator))
                .map(directory -> new File(directory, name));
    return candidates
        .filter(File::canExecute)
        .findFirst()
        .orElseThrow(
            () ->
                new AssertionError(
                    ("The shop's test needs a browser, and %s was not found. Install Chromium and"
                            + " its driver (apt-get install chromium chromium-driver), name the"
                            + " program with -D%1$s=FILE, or leave the shop out with -pl '!web-shop'.")
                        .formatted(name)));
  }

  WebElement element(String id) {
    return driver.findElement(By.id(id));
  }

  String text(String id) {
    return element(id).getText();
  }

  /** Clicks, and waits for the next page. */
  void follow(String id) {
    driver.executeScript("window.old = true");
    element(id).click();
    await("!window.old && document.readyState === 'complete'");
  }

  /** Waits until the page has an element that matches. */
  void awaitElement(String selector) {
    await("document.readyState === 'complete' && !!document.querySelector('" + selector + "')");
  }

  private void await(String condition) {
    assertThat(Await.within(Duration.ofMinutes(1), () -> holds(condition))).as(condition).isTrue();
  }

  private boolean holds(String condition) {
    return Boolean.TRUE.equals(driver.executeScript("return " + condition));
  }

  /** Saves the page as a desktop and a phone show it. It must fit the phone's width. */
  void screenshot(String name) throws IOException {
    save(name);
    driver.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", 360, "height", 1500, "deviceScaleFactor", 1, "mobile", true));
    save(name + "-phone");
    assertThat(holds("document.documentElement.scrollWidth <= 360")).as(name + " fits").isTrue();
    driver.executeCdpCommand("Emulation.clearDeviceMetricsOverride", Map.of());
  }

  private void save(String name) throws IOException {
    Path directory = Files.createDirectories(Path.of("target", "screenshots"));
    Files.write(directory.resolve(name + ".png"), driver.getScreenshotAs(OutputType.BYTES));
  }

  @Override
  public void close() {
    driver.quit();
  }
}
