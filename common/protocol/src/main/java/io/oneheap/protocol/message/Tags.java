package io.oneheap.protocol.message;

import io.oneheap.protocol.MalformedException;

/** A message starts with a tag of one byte. Its high four bits name the feature. */
final class Tags {
  static final int SESSION = 0x00;
  static final int COMMIT = 0x10;
  static final int LOCK = 0x20;
  static final int COPY = 0x30;
  static final int DELEGATION = 0x40;
  static final int MOMENT = 0x50;
  static final int GARBAGE = 0x60;
  static final int PACE = 0x70;
  static final int WATCH = 0x90;
  static final int HAND_OFF = 0xA0;
  static final int HOLDER = 0xC0;
  static final int MOVE = 0xD0;
  static final int COVER = 0xE0;
  static final int RESUME = 0xF0;

  private Tags() {}

  static int feature(int tag) {
    return tag & 0xF0;
  }

  static MalformedException unknown(int tag) {
    return new MalformedException("unknown message " + tag);
  }
}
