"""A cache's name gives no usable address as it starts, and is then corrected. The cache should be listed."""

from pathlib import Path

from rig.hosts import HERE
from rig.network import Network
from rig.operators import Operators
from rig.processes import Processes
from rig.script import arguments, begin, verdict, wait

options = begin(arguments(__doc__))
processes, network = Processes(), Network(period_s=4)
operators = Operators(processes, network)
# Only this script's own mount namespace sees the file.
hosts = Path("hosts")
hosts.write_text("0.0.0.0 cache.test\n")
HERE.sh("mount --bind hosts /etc/hosts")
operators.found()
Path("cache.toml").write_text("""network = "network.toml"
keys = "cache-keys"
data_dir = "cache-data"
listen = "127.0.0.1:9300"
address = "cache.test:9300"
""")
processes.start("cache", "cache", "--config", "cache.toml")
wait("the cache to refuse its address", lambda: "not asking to be listed" in processes.log("cache"))

hosts.write_text("127.0.0.1 cache.test\n")
is_listed = any("127.0.0.1:9300" in operators.documents().text for _ in range(8))
verdict([] if is_listed else ["eight lists after its name became right, the cache isn't listed"])
