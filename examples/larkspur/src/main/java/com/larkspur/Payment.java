package com.larkspur;

/** How the booking will be paid for. */
public final class Payment {
  public String method = "";
  public String provider = "";
  public String cardToken = "";
  public String cardBrand = "";
  public String maskedNumber = "";
  public String holderName = "";
  public String billingStreet = "";
  public String billingCity = "";
  public String billingRegion = "";
  public String billingPostcode = "";
  public String billingCountry = "";
  public String currency = "";
  public String voucherCode = "";
  public String invoiceCompany = "";
  public String taxNumber = "";
  public String costCentre = "";
  public String authorisationCode = "";
  public String challengeToken = "";
  public String idempotencyKey = "";
  public String status = "";
  public long totalCents;
  public long taxCents;
  public long feeCents;
  public long voucherCents;
  public long refundedCents;
  public long cardExpiryDay;
  public long attempts;
  public long riskScore;
  public long authorisedAtMillis;
  public long capturedAtMillis;

  void showOn(Page page) {
    page.show("method", method);
    page.show("provider", provider);
    page.show("cardToken", cardToken);
    page.show("cardBrand", cardBrand);
    page.show("maskedNumber", maskedNumber);
    page.show("holderName", holderName);
    page.show("billingStreet", billingStreet);
    page.show("billingCity", billingCity);
    page.show("billingRegion", billingRegion);
    page.show("billingPostcode", billingPostcode);
    page.show("billingCountry", billingCountry);
    page.show("currency", currency);
    page.show("voucherCode", voucherCode);
    page.show("invoiceCompany", invoiceCompany);
    page.show("taxNumber", taxNumber);
    page.show("costCentre", costCentre);
    page.show("authorisationCode", authorisationCode);
    page.show("challengeToken", challengeToken);
    page.show("idempotencyKey", idempotencyKey);
    page.show("status", status);
    page.show("totalCents", totalCents);
    page.show("taxCents", taxCents);
    page.show("feeCents", feeCents);
    page.show("voucherCents", voucherCents);
    page.show("refundedCents", refundedCents);
    page.show("cardExpiryDay", cardExpiryDay);
    page.show("attempts", attempts);
    page.show("riskScore", riskScore);
    page.show("authorisedAtMillis", authorisedAtMillis);
    page.show("capturedAtMillis", capturedAtMillis);
  }
}
