package check;

import org.springframework.data.domain.PageRequest;
import org.springframework.data.domain.Sort;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;

@RestController
class Pages {
  private final Trains trains;

  Pages(Trains trains) {
    this.trains = trains;
  }

  @GetMapping("/trains")
  String trains(@RequestParam int page) {
    return trains.names(PageRequest.of(page, 1, Sort.by("name"))).toString();
  }
}
