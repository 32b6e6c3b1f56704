package check;

import jakarta.servlet.http.HttpSession;
import jakarta.servlet.http.HttpSessionBindingEvent;
import jakarta.servlet.http.HttpSessionBindingListener;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;

/** A cart holds a seat of a show, and gives it back when its session ends. */
@SpringBootApplication
@RestController
public class Holds {
  static class Show implements Serializable {
    private int free = 10;

    synchronized void add(int seats) {
      free += seats;
    }

    synchronized int free() {
      return free;
    }
  }

  static class CountedShow extends Show {
    transient int views = 1;
  }

  record Hold(Show show) implements Serializable, HttpSessionBindingListener {
    @Override
    public void valueUnbound(HttpSessionBindingEvent event) {
      show.add(1);
    }
  }

  static class Guest implements Serializable {
    final List<String> roles = Collections.unmodifiableList(new ArrayList<>(List.of("guest")));
  }

  static class Hall implements Serializable {
    final Show show = new Show();
  }

  static final Show CONSTANT = new Show();
  static final Hall HALL = new Hall();
  static final Guest GUEST = new Guest();
  final Show field = new Show();
  final Show counted = new CountedShow();

  public static void main(String[] args) {
    SpringApplication.run(Holds.class, args);
  }

  Show show(String kind) {
    return kind.equals("constant") ? CONSTANT : kind.equals("field") ? field : counted;
  }

  @GetMapping("/hold")
  String hold(HttpSession session, String kind) {
    show(kind).add(-1);
    session.setAttribute("hold", new Hold(show(kind)));
    return "held";
  }

  @GetMapping("/hall")
  void hall(HttpSession session) {
    session.setAttribute("hall", HALL);
  }

  @GetMapping("/guest")
  void guest(HttpSession session) {
    session.setAttribute("guest", GUEST);
  }

  @GetMapping("/logout")
  void logout(HttpSession session) {
    session.invalidate();
  }

  @GetMapping("/free")
  String free(String kind) {
    return "free " + show(kind).free();
  }
}
