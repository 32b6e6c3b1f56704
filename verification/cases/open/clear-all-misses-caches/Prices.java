package check;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.springframework.cache.CacheManager;
import org.springframework.cache.annotation.Cacheable;
import org.springframework.cache.annotation.EnableCaching;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;

/** A cached price, and the page on which staff change it. */
@RestController
@EnableCaching
public class Prices {
  /** Stands for a row in a database. */
  private static final Path PRICE = Path.of(System.getProperty("check.dir"), "price");

  @GetMapping("/price")
  @Cacheable("prices")
  public String price() throws IOException {
    return Files.exists(PRICE) ? Files.readString(PRICE) : "40";
  }

  @RestController
  record Staff(CacheManager caches) {
    @GetMapping("/set")
    String set(@RequestParam String price) throws IOException {
      Files.writeString(PRICE, price);
      caches.getCacheNames().forEach(name -> caches.getCache(name).clear());
      return "cleared " + caches.getCacheNames();
    }
  }
}
