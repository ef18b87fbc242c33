// Every string becomes a text node or an attribute value, and is never parsed as markup.

/** @param {string} selector */
export function findElement(selector) {
  const element = document.querySelector(selector);
  if (!(element instanceof HTMLElement)) {
    throw new Error(`no HTML element matches selector=${selector}`);
  }
  return element;
}

/**
 * @param {keyof HTMLElementTagNameMap} tagName
 * @param {string} className
 * @param {...(Node | string)} children
 */
export function createElement(tagName, className, ...children) {
  const element = document.createElement(tagName);
  element.className = className;
  element.append(...children);
  return element;
}

/**
 * @param {keyof SVGElementTagNameMap} tagName
 * @param {Record<string, string | number>} attributes
 * @param {...(Node | string)} children
 */
export function createSvgElement(tagName, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tagName);
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, String(value));
  }
  element.append(...children);
  return element;
}

/**
 * @template Row
 * @typedef {object} Column
 * @property {string} title
 * @property {(row: Row) => string} getText
 * @property {"number" | "prose" | "payload"} [layout]
 * @property {boolean} [isLogName] The cell is a button that opens the log.
 * @property {(row: Row) => string} [getSeverity]
 */

/**
 * Replaces the table of a section, and hides the section if rows is empty.
 * @template Row
 * @param {string} sectionSelector
 * @param {Column<Row>[]} columns
 * @param {Row[]} rows
 */
export function renderTable(sectionSelector, columns, rows) {
  const headerCells = columns.map((column) => createElement("th", column.layout ?? "", column.title));
  const bodyRows = rows.map((row) => {
    const cells = columns.map((column) => {
      const text = column.getText(row) || "-";
      const content = column.isLogName ? createElement("button", "log-name", text) : text;
      return createElement("td", `${column.layout ?? ""} ${column.getSeverity?.(row) ?? ""}`, content);
    });
    return createElement("tr", "", ...cells);
  });
  const table = createElement("table", "", createElement("tr", "", ...headerCells), ...bodyRows);
  findElement(sectionSelector).hidden = rows.length === 0;
  const container = findElement(`${sectionSelector} .table`);
  // Leaving an unchanged table in place preserves the user's text selection.
  if (!table.isEqualNode(container.firstChild)) {
    const focusedName = container.contains(document.activeElement) ? document.activeElement?.textContent : null;
    container.replaceChildren(table);
    [...table.querySelectorAll("button")].find((button) => button.textContent === focusedName)?.focus({ preventScroll: true });
  }
}
