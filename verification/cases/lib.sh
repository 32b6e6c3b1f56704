# Shared by every case. Source it from the case's `run`, in the root of the checkout. See README.md.
set -uo pipefail
here=$(cd -- "$(dirname -- "$0")" && pwd)
fixtures=$(cd -- "$(dirname -- "${BASH_SOURCE[0]}")/fixtures" && pwd)
[[ -x ./oneheap ]] || { echo "BROKEN: run this from the root of a OneHeap checkout"; exit 2; }
agent=$(./oneheap agent-path) || { echo "BROKEN: no agent"; exit 2; }
bin=${JAVA_HOME:+$JAVA_HOME/bin/}

# Ten free ports, from $port on. The first three are the servers'. Making the directory claims them.
range=${CASE_PORTS:-15100-15599} tmp=
for _ in {1..200}; do
  port=$((${range%-*} + RANDOM % ((${range#*-} - ${range%-*} + 1) / 10) * 10))
  [[ -z $(ss -Htan "sport >= :$port and sport <= :$((port + 9))") ]] || continue
  mkdir -m 700 "${TMPDIR:-/tmp}/oneheap-case-$port" 2>/dev/null && tmp=${TMPDIR:-/tmp}/oneheap-case-$port && break
done
[[ $tmp ]] || { echo "BROKEN: no free ports in $range"; exit 2; }
servers=127.0.0.1:$port,127.0.0.1:$((port + 1)),127.0.0.1:$((port + 2))
export XDG_CACHE_HOME=$tmp/cache
cp=$tmp/classes packages=check failures=() verdict= code=2

finish() {
  local running dir; running=$(jobs -pr; jobs -ps)
  { [[ -z $running ]] || kill -9 $running; wait; } 2>/dev/null
  for dir in "$tmp"/heap*/; do [[ -d $dir ]] && ./oneheap down --dir "$dir" >/dev/null 2>&1; done
  # KEEP=1 leaves the logs and data, to study a case. Off, since they fill the disk. No figure or journal entry.
  if [[ ${KEEP:-} ]]; then echo "Kept $tmp"; else rm -rf -- "$tmp"; fi
  echo "${verdict:-BROKEN: the case ended early}"
  exit $code
}
trap finish EXIT
trap exit INT TERM

## Verdicts

broken() { verdict="BROKEN: $*"; exit; }
# expect WHAT COMMAND...: records whether the command succeeds.
expect() { if "${@:2}"; then echo "ok: $1"; else echo "NOT SO: $1"; failures+=("$1"); fi; }
# control COMMAND...: a run without the trigger, made first. If it misses an expectation, the case is broken.
control() {
  echo "-- Control"; "$@"
  ((${#failures[@]} == 0)) || broken "the control missed that ${failures[0]}"
  echo "-- Case"
}
conclude() {
  ((${#failures[@]})) || { verdict=PASS code=0; exit; }
  verdict="FAIL: expected that $(printf '%s; ' "${failures[@]}" | sed 's/; $//')" code=1; exit
}
# repeat TIMES COMMAND...: for a race. Stops at the first missed expectation. The command gets $attempt.
repeat() { for ((attempt = 1; attempt <= $1 && ${#failures[@]} == 0; attempt++)); do "${@:2}"; done; }
not() { ! "$@"; }
# within SECONDS COMMAND...: repeats the command until it succeeds.
within() { local end=$((SECONDS + $1)); until "${@:2}"; do ((SECONDS < end)) || return 1; sleep 0.2; done; }
says() { grep -Eqs -- "$2" "$tmp/$1.log"; }
await() { within "${3:-40}" says "$1" "$2" || { tail -20 "$tmp/$1.log"; broken "$1 never said '$2'"; }; }
# said NAME WORD: what follows the word, on the last line that starts with it.
said() { sed -n "s/^$2 //p" "$tmp/$1.log" | tail -1; }
show() { grep -v '^\s*at ' "$tmp/$1.log" | uniq | cut -c1-300 | head -"${2:-40}"; }
gone() { ! kill -0 "$1" 2>/dev/null; }
end() { { kill -9 "$@"; wait "$@"; } 2>/dev/null; }

## Servers

# up [OPTION...]: a local cluster in $tmp/heap. $server_options are its JVMs'.
up() {
  JDK_JAVA_OPTIONS=${server_options:--Xmx1g} ./oneheap up --dir "$tmp/heap" --port "$port" "$@" >"$tmp/up.log" 2>&1 ||
    { cat "$tmp/up.log"; broken "up failed"; }
}
heap() { ./oneheap "$@" --servers "$servers"; }
status() { heap status --json 2>/dev/null | jq -r ".stripes[0].servers | $1"; }
in_step() { [[ $(status 'map(.role) | sort | join(" ")') == "active mirror mirror" ]]; }
# Whether the check.Traffic node of this name is being served now.
served() { local before; before=$(grep -c '^saved' "$tmp/$1.log"); sleep 1.5; (($(grep -c '^saved' "$tmp/$1.log") > before)); }
stalls() { grep -E '^(stall|threw)' "$tmp/$1.log" | cut -c1-260 | head -"${2:-8}"; }
# server INDEX JVM_OPTIONS [OPTION...]: one server of $servers, by hand. Sets $pid.
server() {
  JDK_JAVA_OPTIONS="-Xmx512m $2" ./oneheap server --servers "$servers" --index "$1" --dir "$tmp/server-$1" "${@:3}" >>"$tmp/server-$1.log" 2>&1 &
  pid=$!
}

## Nodes

# compile FILE...: a bare name is in the case's directory. The fixtures that they use come too.
compile() {
  local file files=()
  for file; do [[ $file == /* ]] && files+=("$file") || files+=("$here/$file"); done
  "${bin}javac" -proc:none -parameters -cp "$agent:$cp" -sourcepath "$fixtures" -d "$tmp/classes" "${files[@]}" || broken "javac failed"
}
# node NAME [JVM_OPTION...] CLASS [ARGUMENT...]: a node in the background, logging to NAME.log. Sets $pid.
node() {
  local options=("-javaagent:$agent=packages=$packages" "-Doneheap.servers=$servers" "-Doneheap.node.name=$1" -cp "$cp")
  [[ -z ${no_agent:-} ]] || options=(-cp "$cp:$agent")
  : >"$tmp/$1.log"
  "${bin}java" -Xmx512m "-Dcheck.dir=$tmp" "${options[@]}" "${@:2}" >"$tmp/$1.log" 2>&1 &
  pid=$!
}
# plain COMMAND...: its nodes are plain JVMs, with no agent and no heap.
plain() { no_agent=1 "$@"; }
# run_node SECONDS NAME ...: runs a node to its end, and shows its output.
run_node() {
  node "${@:2}"; within "$1" gone "$pid" 2>/dev/null || kill -9 "$pid"
  wait "$pid" 2>/dev/null; local result=$?
  show "$2"; return $result
}
# judge NAME: takes over what that node reported through check.Kit.
judge() {
  local line
  ! says "$1" '^BROKEN: ' || broken "$1: $(said "$1" BROKEN:)"
  while read -r line; do failures+=("$line"); done < <(sed -n 's/^NOT SO: //p' "$tmp/$1.log")
}
# trial SECONDS NAME ...: run_node and judge. A node that is still running then has hung.
trial() {
  run_node "$@"; local result=$?
  judge "$2"
  if ((result == 137)); then expect "$2 ends within $1 s" false; elif ((result != 0)); then broken "$2 exited with $result"; fi
}
# signal NAME [TEXT]: releases Kit.await(NAME).
signal() { echo "${2:-}" >"$tmp/signal"; mv "$tmp/signal" "$tmp/$1.signal"; }
# Nodes and javac come from JDK 25 from here on.
jdk25() {
  local home=${JAVA_25_HOME:-$(grep -ls '^JAVA_VERSION="25' "$(dirname "$(readlink -f "$(command -v "${bin}java")")")"/../../*/release | head -1)}
  bin=${home%/release}/bin/; [[ $home && -x ${bin}java ]] || broken "set JAVA_25_HOME"
}
# faked CLOCK COMMAND...: runs it on a wall clock that `step CLOCK +1h` moves. Monotonic clocks are left alone.
faked() {
  local library; library=$(dpkg -L libfaketime | grep libfaketimeMT) || broken "install libfaketime"
  step "$1" +0
  LD_PRELOAD=$library FAKETIME_TIMESTAMP_FILE=$tmp/clock-$1 FAKETIME_CACHE_DURATION=1 \
    FAKETIME_DONT_FAKE_MONOTONIC=1 FAKETIME_FORCE_MONOTONIC_FIX=0 "${@:2}"
}
step() { echo "$2" >"$tmp/step"; mv "$tmp/step" "$tmp/clock-$1"; }

## Libraries

# depend GROUP:ARTIFACT[:VERSION]...: puts these on the class path, with what they need. Spring Boot $boot gives
# the missing versions. OneHeap's own artifacts are built in a copy of the checkout. $CASE_OUT keeps the jars.
depend() {
  local one group artifact version list= work=$tmp/maven jars turn
  rm -rf "$work"; mkdir -p "$work/case" "${CASE_OUT:=target/cases}"
  for one; do
    IFS=: read -r group artifact version <<<"$one"
    if [[ $group == io.oneheap ]]; then
      version=$(sed -n 's,.*<version>\(.*\)</version>.*,\1,p' pom.xml | head -1)
      tar c --exclude=target --exclude=.git . | tar x -C "$work"
    fi
    list+="<dependency><groupId>$group</groupId><artifactId>$artifact</artifactId>${version:+<version>$version</version>}</dependency>"
  done
  sed "s|BOOT|${boot:-4.2.0}|; s|DEPENDENCIES|$list|" "$fixtures/pom.xml" >"$work/case/pom.xml"
  jars=$(realpath "$CASE_OUT")/$(cd "$work" && find . -type f \( -name pom.xml -o -path '*/src/main/*' \) -print0 | sort -z | xargs -0 sha1sum | sha1sum | cut -c1-12)
  exec {turn}>"$jars.lock"; flock "$turn"
  if [[ ! -d $jars ]]; then
    echo "<project><modelVersion>4.0.0</modelVersion><groupId>check</groupId><artifactId>all</artifactId><version>1</version>
      <packaging>pom</packaging><modules>$([[ -f $work/pom.xml ]] && echo '<module>pom.xml</module>')<module>case</module></modules></project>" >"$work/all.xml"
    (cd "$work" && mvn -B -q -f all.xml -Dquick -DskipTests --projects :case --also-make package) >"$tmp/mvn.log" 2>&1 ||
      { tail "$tmp/mvn.log"; broken "Maven could not supply $*"; }
    cp -r "$work/case/jars" "$jars.new" && mv "$jars.new" "$jars"
  fi
  exec {turn}>&-
  cp+=":$jars/*"
}
# Compiles the case's Kotlin files, and puts Kotlin's library and its coroutines on the class path.
compile_kotlin() {
  local release=2.4.21 jars library
  depend org.jetbrains.kotlin:kotlin-{compiler-embeddable,stdlib}:$release
  jars=${cp#*:}; jars=${jars%/*}
  library=$(echo "$jars"/kotlin-stdlib-"$release".jar "$jars"/kotlinx-coroutines-core-jvm-*.jar | tr " " :); cp=$tmp/classes:$library
  "${bin}java" -Xmx1g -XX:TieredStopAtLevel=1 -cp "$jars/*" org.jetbrains.kotlin.cli.jvm.K2JVMCompiler -no-stdlib -nowarn -jvm-target 17 \
    -cp "$agent:$library" -d "$tmp/classes" "$here"/*.kt || broken "kotlinc failed"
}

## Web sites

# spring [GROUP:ARTIFACT...]: Spring Boot, the starter and check.Site.
spring() {
  depend io.oneheap:oneheap-spring-boot-starter org.springframework.boot:spring-boot-starter-web "$@"
  compile "$fixtures/check/Site.java"
}
# site NAME PORT_OFFSET [OPTION...]: starts check.Site. `started NAME...` waits for it.
site() { node "$1" -XX:TieredStopAtLevel=1 "-Djava.io.tmpdir=$tmp" check.Site --server.address=127.0.0.1 --server.port=$((port + $2)) --spring.application.name=site "${@:3}"; }
started() { local name; for name; do await "$name" 'Started Site' 90; done; }
# get USER PORT_OFFSET PATH: prints the body and the status, with that user's cookies.
get() { curl -s --noproxy '*' -m 40 -b "$tmp/$1.jar" -c "$tmp/$1.jar" -w ' [%{http_code}]\n' "http://127.0.0.1:$((port + $2))$3"; }
# answers PATTERN USER PORT_OFFSET PATH: shows the answer, and matches it.
answers() { local got; got=$(get "${@:2}" | tr -d '\n'); echo "  $4: ${got:0:200}"; [[ $got =~ $1 ]]; }
