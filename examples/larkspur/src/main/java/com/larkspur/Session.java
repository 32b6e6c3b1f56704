package com.larkspur;

import java.util.ArrayList;
import java.util.List;

/** One customer's booking in progress. Its monitor guards it, its cart and its eleven parts. */
public final class Session {
  private static final int CART_SIZE = 8;
  private static final long EMPTY = 0;

  // The customer's profile.
  public String title = "";
  public String givenName = "";
  public String familyName = "";
  public String email = "";
  public String phone = "";
  public String street = "";
  public String city = "";
  public String region = "";
  public String postcode = "";
  public String country = "";
  public String company = "";
  public String jobTitle = "";
  public String accountName = "";
  public String signInProvider = "";
  public String signInToken = "";
  public String formToken = "";
  public String userAgent = "";
  public String deviceId = "";
  public String clientAddress = "";
  public String locale = "";
  public long accountNumber;
  public long birthDay;
  public long registeredAtMillis;
  public long signedInAtMillis;
  public long tokenExpiresAtMillis;
  public long emailVerifiedAtMillis;
  public long phoneVerifiedAtMillis;
  public long termsVersion;
  public long failedSignIns;
  public long creditCents;

  public final Passenger leadPassenger = new Passenger();
  public final Passenger secondPassenger = new Passenger();
  public final Passenger thirdPassenger = new Passenger();
  public final Passenger fourthPassenger = new Passenger();
  public final Journey outbound = new Journey();
  public final Journey inbound = new Journey();
  public final Search search = new Search();
  public final Payment payment = new Payment();
  public final Preferences preferences = new Preferences();
  public final Loyalty loyalty = new Loyalty();
  public final History history = new History();

  private final long[] cart = new long[CART_SIZE]; // Each is a seat's code, or EMPTY.
  private long revision;
  private long lastSeenMillis;
  private long step;

  /** How many times the customer has acted. */
  public synchronized long revision() {
    return revision;
  }

  /** The seats that the customer holds. */
  public synchronized List<Seat> cart() {
    List<Seat> seats = new ArrayList<>();
    for (long code : cart) {
      if (code != EMPTY) {
        seats.add(Seat.of(code));
      }
    }
    return seats;
  }

  /** Shows every field of the session and its parts, as of one moment. */
  public synchronized void show(Page page) {
    showOn(page);
  }

  void moveTo(int nextStep) {
    revision++;
    lastSeenMillis = System.currentTimeMillis();
    step = nextStep;
  }

  boolean cartHasRoom() {
    return placeInCart(EMPTY) >= 0;
  }

  boolean cartHas(Seat seat) {
    return placeInCart(seat.code()) >= 0;
  }

  void addToCart(Seat seat) {
    cart[placeInCart(EMPTY)] = seat.code();
  }

  void removeFromCart(Seat seat) {
    cart[placeInCart(seat.code())] = EMPTY;
  }

  private int placeInCart(long code) {
    for (int place = 0; place < cart.length; place++) {
      if (cart[place] == code) {
        return place;
      }
    }
    return -1;
  }

  void showOn(Page page) {
    page.showProgress(revision, lastSeenMillis, step);
    for (long code : cart) {
      if (code != EMPTY) {
        page.showInCart(Seat.of(code));
      }
    }
    page.show("title", title);
    page.show("givenName", givenName);
    page.show("familyName", familyName);
    page.show("email", email);
    page.show("phone", phone);
    page.show("street", street);
    page.show("city", city);
    page.show("region", region);
    page.show("postcode", postcode);
    page.show("country", country);
    page.show("company", company);
    page.show("jobTitle", jobTitle);
    page.show("accountName", accountName);
    page.show("signInProvider", signInProvider);
    page.show("signInToken", signInToken);
    page.show("formToken", formToken);
    page.show("userAgent", userAgent);
    page.show("deviceId", deviceId);
    page.show("clientAddress", clientAddress);
    page.show("locale", locale);
    page.show("accountNumber", accountNumber);
    page.show("birthDay", birthDay);
    page.show("registeredAtMillis", registeredAtMillis);
    page.show("signedInAtMillis", signedInAtMillis);
    page.show("tokenExpiresAtMillis", tokenExpiresAtMillis);
    page.show("emailVerifiedAtMillis", emailVerifiedAtMillis);
    page.show("phoneVerifiedAtMillis", phoneVerifiedAtMillis);
    page.show("termsVersion", termsVersion);
    page.show("failedSignIns", failedSignIns);
    page.show("creditCents", creditCents);
    leadPassenger.showOn(page);
    secondPassenger.showOn(page);
    thirdPassenger.showOn(page);
    fourthPassenger.showOn(page);
    outbound.showOn(page);
    inbound.showOn(page);
    search.showOn(page);
    payment.showOn(page);
    preferences.showOn(page);
    loyalty.showOn(page);
    history.showOn(page);
  }
}
