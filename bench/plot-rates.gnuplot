# Plots latency against rate, with one panel for each number of publishers.
# Usage: gnuplot -c bench/plot-rates.gnuplot docs/images/rates.csv docs/images/rates.png
systems = "weir 2779beb kafka kafka-flush"
titles = "weir 'weir v0.1.0' 'Kafka, no flush' 'Kafka, flush'"
colors = "#0072b2 #56b4e9 #d55e00 #e69f00"

set terminal pngcairo size 1100,480 font ",10"
set output ARG2
set datafile separator ","
set datafile columnheaders
set datafile missing NaN
set multiplot layout 1,2
set grid
set key bottom right
set xlabel "Thousand appends per second"
set ylabel "p99 (ms)"
set xrange [0:*]
set yrange [0:150]
set ytics 25
set arrow from graph 0, first 50 to graph 1, first 50 nohead dashtype 2

is_selected(name, publishers) = strcol("system") eq name && strcol("publishers") eq publishers

do for [publishers in "10 300"] {
    set title publishers . " publishers"
    plot for [system_index = 1:words(systems)] ARG1 \
        using (is_selected(word(systems, system_index), publishers) ? column("rate") / 1000 : NaN):"p99_ms" \
        with linespoints linewidth 2 pointtype 2 * system_index + 3 linecolor rgb word(colors, system_index) title word(titles, system_index)
}
