// The seat map follows the train. A hidden tab lets go, since a browser has few connections.
const coach = document.querySelector('.coach');
let feed;

function follow() {
  feed?.close();
  if (coach && !document.hidden) {
    feed = new EventSource(coach.dataset.feed);
    feed.onmessage = event => JSON.parse(event.data).forEach(show);
  }
}

function show({label, state}) {
  const seat = document.getElementById(`seat-${label}`);
  seat.className = state;
  seat.disabled = state === 'taken';
  seat.ariaPressed = state === 'mine';
  seat.formAction = new URL(state === 'mine' ? 'free' : 'hold', coach.action);
}

follow();
document.addEventListener('visibilitychange', follow);

// Each hold counts down. Only the shop ends one, so at zero the page asks it again.
for (const clock of document.querySelectorAll('[data-seconds-left]')) {
  const end = Date.now() + 1000 * clock.dataset.secondsLeft;
  (function tick() {
    const left = Math.round((end - Date.now()) / 1000);
    if (left < 0) {
      location.reload();
      return;
    }
    clock.textContent = `for ${Math.floor(left / 60)}:${String(left % 60).padStart(2, '0')}`;
    setTimeout(tick, 1000);
  })();
}
