package check;

import java.util.List;
import org.springframework.cache.annotation.Cacheable;
import org.springframework.cache.annotation.EnableCaching;
import org.springframework.data.domain.Pageable;
import org.springframework.stereotype.Service;

/** A cached method that takes a page. */
@Service
@EnableCaching
public class Trains {
  @Cacheable("trains")
  public List<String> names(Pageable page) {
    return List.of("train " + page.getPageNumber());
  }
}
